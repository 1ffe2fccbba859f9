// What a client can reach if its credential does not allow root, whatever its requests claim.
#include "protocol/permissions.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using operation::SetAttributes;

Caller make_squashed_caller(Caller caller) {
  squash_root(caller);
  return caller;
}

class SquashedCredentialTest : public VolumeTest {
 protected:
  template <typename T>
  Result<QueryAnswer> send_query(const T& query, uint64_t owner = 0) {
    return read_records([&](btree::RecordSource& source) {
      return run_query(source, client.caller, query, nullptr, {client.session, owner});
    });
  }

  Result<QueryAnswer> read_open_file(InodeId file) {
    return send_query(query::ReadFile{.location = {file}, .size = 1, .is_open = true});
  }

  Result<MutationResult> write_open_file(InodeId file) {
    return run_mutation(client, operation::Write{.location = {file}, .is_open = true}, "new");
  }

  void change_mode(InodeId file, uint32_t mode) {
    EXPECT_OUTCOME(success, run_mutation(SetAttributes{.location = {file}, .mode = mode}));
  }

  // Afterwards the server knows that no other file was opened before the last change.
  void report_open_set(std::vector<InodeId> opened, std::vector<InodeId> closed = {}) {
    const operation::RenewSession renewal{std::move(opened), std::move(closed), UINT64_MAX};
    EXPECT_OUTCOME(success, run_mutation(client, renewal));
  }

  TestClient client = open_client(make_squashed_caller({1000, 1000}));
};

TEST_F(SquashedCredentialTest, NoRequestReachesAPrivateFileOfRoot) {
  const InodeId secret = create_file("secret", "data", 0600);
  const InodeId own = create_file("own", "data", 0666);
  const Caller callers[] = {{},
                            {1000, 0, {0}},
                            {.uid = 1000, .capabilities = Capabilities{UINT32_MAX}},
                            {.uid = 1000, .is_checked_by_host = true}};
  for (const Caller& caller : callers) {
    client.caller = make_squashed_caller(caller);
    report_open_set({secret});
    EXPECT_OUTCOME(access_denied, read_open_file(secret));
    EXPECT_OUTCOME(access_denied, send_query(query::ReadFile{{secret}}));
    EXPECT_OUTCOME(access_denied, send_query(query::SeekExtent{{secret}}));
    EXPECT_OUTCOME(access_denied, send_query(query::TestLock{secret}));
    EXPECT_OUTCOME(access_denied, write_open_file(secret));
    const Operation operations[] = {
        SetAttributes{.location = {secret}, .size = 0, .is_open = true},
        operation::Allocate{.location = {secret}, .size = 1, .is_open = true},
        operation::CloneRange{.source = {secret}, .destination = {own}, .size = 1, .is_open = true},
        operation::CloneRange{.source = {own}, .destination = {secret}, .size = 1, .is_open = true},
        operation::SetLock{secret, {.type = LockType::shared}},
        operation::AcquireLease{{secret}, LeaseScope::contents},
    };
    for (const Operation& operation : operations) {
      EXPECT_OUTCOME(access_denied, run_mutation(client, operation)) << operation.index();
    }
    EXPECT_OUTCOME(not_permitted,
                   run_mutation(client, SetAttributes{.location = {secret}, .mode = 0666}));
  }
  EXPECT_EQ(read_file({secret}), "data");
}

TEST_F(SquashedCredentialTest, APrivateDirectoryOfRootCannotBeListedOrLeased) {
  const Location directory{create_directory("private", 0700)};
  EXPECT_OUTCOME(access_denied,
                 send_query(query::ListDirectory{.location = directory, .is_open = true}));
  EXPECT_OUTCOME(access_denied,
                 run_mutation(client, operation::AcquireLease{directory, LeaseScope::files}));
}

TEST_F(SquashedCredentialTest, AReadableFileOfRootIsNotWritable) {
  const InodeId file = create_file("file", "data", 0664);
  EXPECT_OUTCOME(success, read_open_file(file));
  EXPECT_OUTCOME(access_denied, write_open_file(file));
  EXPECT_OUTCOME(access_denied,
                 run_mutation(client, operation::SetLock{file, {.type = LockType::exclusive}}));
  EXPECT_OUTCOME(success, run_mutation(SetAttributes{.location = {file}, .gid = 50}));
  EXPECT_OUTCOME(success, write_open_file(file));
}

TEST_F(SquashedCredentialTest, AProgramThatIsOnlyExecutableCanBeLoaded) {
  EXPECT_OUTCOME(success, read_open_file(create_file("program", "code", 0711)));
}

TEST_F(SquashedCredentialTest, ADescriptorOutlastsAChangeOfTheModeUntilItIsClosed) {
  const InodeId file = create_file("file", "data", 0666);
  change_mode(file, 0600);  // The open is not reported yet.
  EXPECT_OUTCOME(success, write_open_file(file));
  report_open_set({file});
  EXPECT_OUTCOME(success, write_open_file(file));
  EXPECT_OUTCOME(success, read_open_file(file));
  EXPECT_OUTCOME(access_denied, send_query(query::SeekExtent{{file}}, /*owner=*/1));

  report_open_set({}, {file});
  EXPECT_OUTCOME(access_denied, read_open_file(file));
  report_open_set({file});
  EXPECT_OUTCOME(access_denied, read_open_file(file));
  EXPECT_OUTCOME(access_denied, write_open_file(file));
}

TEST_F(SquashedCredentialTest, ADescriptorKeepsOnlyTheAccessThatItCouldHaveHad) {
  const InodeId file = create_file("file", "data", 0666);
  change_mode(file, 0644);
  report_open_set({});
  report_open_set({file});
  change_mode(file, 0600);
  EXPECT_OUTCOME(success, read_open_file(file));
  EXPECT_OUTCOME(access_denied, write_open_file(file));
}

TEST_F(SquashedCredentialTest, ADescriptorOutlastsAChangeOfTheOwnerOrOfTheAcl) {
  const InodeId chowned =
      run_mutation(client, operation::Create{locate_path("chowned"), S_IFREG})->attributes->inode;
  const InodeId shared = create_file("shared", "data", 0600);
  const Acl acl = {{AclTag::owner, 6},
                   {AclTag::named_user, 6, 1000},
                   {AclTag::owning_group},
                   {AclTag::mask, 6},
                   {AclTag::other}};
  const std::string name(kAccessAclName);
  EXPECT_OUTCOME(success, run_mutation(operation::SetXattr{{shared}, name, encode_acl(acl)}));
  report_open_set({chowned, shared});
  EXPECT_OUTCOME(success, run_mutation(SetAttributes{.location = {chowned}, .uid = 0, .gid = 0}));
  EXPECT_OUTCOME(success, run_mutation(operation::RemoveXattr{{shared}, name}));
  report_open_set({});
  for (const InodeId file : {chowned, shared}) EXPECT_OUTCOME(success, write_open_file(file));
  client = open_client(client.caller);
  for (const InodeId file : {chowned, shared}) EXPECT_OUTCOME(access_denied, write_open_file(file));
}

TEST_F(SquashedCredentialTest, AListingContinuesOnlyInASessionFromBeforeTheChange) {
  const query::ListDirectory listing{.location = {create_directory("directory")}, .is_open = true};
  change_mode(listing.location.base, 0700);
  report_open_set({});
  EXPECT_OUTCOME(success, send_query(listing));
  client = open_client(client.caller);
  EXPECT_OUTCOME(access_denied, send_query(listing));
}

}  // namespace
}  // namespace quorumfs::fs
