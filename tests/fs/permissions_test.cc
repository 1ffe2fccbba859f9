#include "fs/operations/mutation_checks.h"
#include "protocol/acl.h"
#include "test_volume.h"

namespace quorumfs::fs {
namespace {

using operation::Create;
using operation::CurrentTime;
using operation::SetAttributes;
using operation::SetXattr;
using operation::Unlink;
using testing::ElementsAre;

class PermissionsTest : public VolumeTest {
 protected:
  Location create_owned_file(uint32_t permissions) {
    return {run_mutation(owner, Create{locate_path("owned"), S_IFREG | permissions})
                ->attributes->inode};
  }

  uint32_t get_permissions(const std::string& path) { return get_attributes(path).mode & ALLPERMS; }

  TestClient owner = open_client({1000, 1000, {50}});
  TestClient other = open_client({2000, 2000});
};

TEST_F(PermissionsTest, OnlyTheMostSpecificClassApplies) {
  const Location file = create_owned_file(0047);
  EXPECT_OUTCOME(access_denied, answer_query(query::GetAttributes{file, R_OK}, owner.caller));
  EXPECT_OUTCOME(success, answer_query(query::GetAttributes{file, R_OK}, {1, 1, {1000}}));
  EXPECT_OUTCOME(access_denied, answer_query(query::GetAttributes{file, W_OK}, {1, 1, {1000}}));
  EXPECT_OUTCOME(success, answer_query(query::GetAttributes{file, W_OK}, other.caller));
  EXPECT_OUTCOME(access_denied, answer_query(query::GetAttributes{{create_file("data")}, X_OK}));
}

TEST_F(PermissionsTest, SearchPrecedesExistencePrecedesWritePermission) {
  create_directory("private", 0700);
  create_directory("public");
  create_file("public/file");
  EXPECT_OUTCOME(access_denied, run_mutation(other, Unlink{locate_path("private/absent")}));
  EXPECT_OUTCOME(not_found, run_mutation(other, Unlink{locate_path("public/absent")}));
  EXPECT_OUTCOME(access_denied, run_mutation(other, Unlink{locate_path("public/file")}));
  EXPECT_OUTCOME(already_exists, run_mutation(other, Create{locate_path("public/file"), S_IFDIR}));
  EXPECT_OUTCOME(access_denied, run_mutation(other, Create{locate_path("public/new"), S_IFCHR}));
  EXPECT_OUTCOME(not_permitted, run_mutation(other, Create{locate_path("device"), S_IFCHR}));
}

TEST_F(PermissionsTest, StickyDirectoryProtectsEntries) {
  create_owned_file(0666);
  EXPECT_OUTCOME(not_permitted, run_mutation(other, Unlink{locate_path("owned")}));
  EXPECT_OUTCOME(not_permitted,
                 run_mutation(other, operation::Rename{locate_path("owned"), locate_path("new")}));
  EXPECT_OUTCOME(success, run_mutation(owner, Unlink{locate_path("owned")}));
}

TEST_F(PermissionsTest, MovingADirectoryNeedsWritePermissionOnIt) {
  create_directory("shared", 0777);
  create_directory("shared/old");
  EXPECT_OUTCOME(success, run_mutation(other, operation::Rename{locate_path("shared/old"),
                                                                locate_path("shared/new")}));
  EXPECT_OUTCOME(access_denied, run_mutation(other, operation::Rename{locate_path("shared/new"),
                                                                      locate_path("new")}));
}

TEST_F(PermissionsTest, SetgidDirectoryPassesOnItsGroup) {
  const Location team{create_directory("team")};
  EXPECT_OUTCOME(success, run_mutation(SetAttributes{.location = team, .mode = 02777, .gid = 50}));
  EXPECT_EQ(
      run_mutation(other, Create{locate_path("team/directory"), S_IFDIR | 0755})->attributes->gid,
      50U);
  EXPECT_OUTCOME(success, run_mutation(owner, Create{locate_path("team/member"), S_IFREG | 02755}));
  EXPECT_OUTCOME(success, run_mutation(other, Create{locate_path("team/other"), S_IFREG | 02755}));
  EXPECT_EQ(get_permissions("team/directory"), 02755U);
  EXPECT_EQ(get_permissions("team/member"), 02755U);
  EXPECT_EQ(get_permissions("team/other"), 0755U);
}

TEST_F(PermissionsTest, ChownAndChmodFollowOwnership) {
  const Location file = create_owned_file(06755);
  EXPECT_OUTCOME(not_permitted, run_mutation(other, SetAttributes{.location = file, .mode = 0}));
  EXPECT_OUTCOME(not_permitted, run_mutation(owner, SetAttributes{.location = file, .uid = 2000}));
  EXPECT_OUTCOME(not_permitted, run_mutation(owner, SetAttributes{.location = file, .gid = 51}));
  EXPECT_OUTCOME(success, run_mutation(owner, SetAttributes{.location = file, .gid = 50}));
  EXPECT_EQ(get_permissions("owned"), 0755U);
  EXPECT_OUTCOME(success, run_mutation(SetAttributes{.location = file, .gid = 51}));
  EXPECT_OUTCOME(success, run_mutation(owner, SetAttributes{.location = file, .mode = 06700}));
  EXPECT_EQ(get_permissions("owned"), 04700U);
}

TEST_F(PermissionsTest, UnprivilegedWriteClearsPrivileges) {
  const Location file = create_owned_file(06777);
  write_file("owned", 0, "by root");
  EXPECT_EQ(get_permissions("owned"), 06777U);
  EXPECT_OUTCOME(success, run_mutation(SetXattr{file, "security.capability", "value"}));
  EXPECT_OUTCOME(success, run_mutation(other, operation::Write{file}, "by another user"));
  EXPECT_EQ(get_permissions("owned"), 0777U);
  EXPECT_OUTCOME(no_attribute, answer_query(query::GetXattr{file, "security.capability"}));
}

TEST_F(PermissionsTest, OpenFileNeedsNoPermission) {
  const Location file = create_owned_file(0444);
  EXPECT_OUTCOME(access_denied, run_mutation(owner, operation::Write{file}, "data"));
  EXPECT_OUTCOME(success,
                 run_mutation(owner, operation::Write{.location = file, .is_open = true}, "data"));
  EXPECT_OUTCOME(access_denied, run_mutation(owner, SetAttributes{.location = file, .size = 1}));
  EXPECT_OUTCOME(success,
                 run_mutation(owner, SetAttributes{.location = file, .size = 1, .is_open = true}));
}

TEST_F(PermissionsTest, ExplicitTimesNeedOwnershipAndTouchNeedsWritePermission) {
  SetAttributes update{.location = create_owned_file(0666),
                       .access_time = CurrentTime(),
                       .modify_time = CurrentTime()};
  EXPECT_OUTCOME(success, run_mutation(other, update));
  update.access_time = WallTime::max();
  update.modify_time = WallTime::min();
  EXPECT_OUTCOME(not_permitted, run_mutation(other, update));
  EXPECT_OUTCOME(success, run_mutation(owner, update));
  EXPECT_EQ(get_attributes("owned").access_time, WallTime::max());
  EXPECT_EQ(get_attributes("owned").modify_time, WallTime::min());
  update = {.location = {create_file("protected")},
            .access_time = CurrentTime(),
            .modify_time = CurrentTime()};
  EXPECT_OUTCOME(access_denied, run_mutation(other, update));
}

TEST_F(PermissionsTest, XattrNamespacesHaveTheirOwnRules) {
  const Location file = create_owned_file(0644);
  const Location fifo{run_mutation(Create{locate_path("fifo"), S_IFIFO | 0666})->attributes->inode};
  EXPECT_OUTCOME(success, run_mutation(owner, SetXattr{file, "user.a"}));
  EXPECT_OUTCOME(success, run_mutation(SetXattr{file, "trusted.a"}));
  EXPECT_OUTCOME(access_denied, run_mutation(other, SetXattr{file, "user.a"}));
  EXPECT_OUTCOME(not_permitted, run_mutation(owner, SetXattr{file, "security.a"}));
  EXPECT_OUTCOME(not_permitted, run_mutation(SetXattr{fifo, "user.a"}));
  EXPECT_OUTCOME(not_supported, run_mutation(SetXattr{file, "system.nfs4_acl"}));
  EXPECT_OUTCOME(no_attribute, answer_query(query::GetXattr{file, "trusted.a"}, owner.caller));
  EXPECT_OUTCOME(out_of_range,
                 answer_query(query::GetXattr{file, "user." + std::string(400, 'x')}));
  EXPECT_THAT(*answer_query(query::ListXattrs{file}, owner.caller), ElementsAre("user.a"));
  EXPECT_THAT(*answer_query(query::ListXattrs{file}), ElementsAre("trusted.a", "user.a"));
}

TEST_F(PermissionsTest, XattrValuesOfAnySizeReplaceEachOther) {
  const Location file = create_owned_file(0644);
  const std::string name = "user." + std::string(250, 'n');
  EXPECT_OUTCOME(no_attribute,
                 run_mutation(SetXattr{file, name, "", operation::XattrMode::replace}));
  for (const size_t size : {65536, 2048, 0, 2049}) {
    EXPECT_OUTCOME(success, run_mutation(SetXattr{file, name, make_random_bytes(size)}));
    EXPECT_EQ(answer_query(query::GetXattr{file, name}).value(), make_random_bytes(size));
  }
  EXPECT_OUTCOME(already_exists,
                 run_mutation(SetXattr{file, name, "", operation::XattrMode::create}));
  EXPECT_OUTCOME(value_too_large, run_mutation(SetXattr{file, name, make_random_bytes(65537)}));
  EXPECT_OUTCOME(success, run_mutation(operation::RemoveXattr{file, name}));
  EXPECT_OUTCOME(no_attribute, run_mutation(operation::RemoveXattr{file, name}));
}

TEST_F(PermissionsTest, ProtectedLinkNeedsOwnershipOrAccessToAPlainFile) {
  const Location file = create_owned_file(0644);
  auto link_file = [&, index = 0](TestClient& client, bool is_protected = true) mutable {
    return run_mutation(client, operation::Link{.source = file,
                                                .destination = locate_path(std::to_string(++index)),
                                                .is_protected = is_protected});
  };
  EXPECT_OUTCOME(not_permitted, link_file(other));
  EXPECT_OUTCOME(success, link_file(other, /*is_protected=*/false));
  EXPECT_OUTCOME(success, link_file(owner));
  EXPECT_OUTCOME(success, run_mutation(SetAttributes{.location = file, .mode = 0666}));
  EXPECT_OUTCOME(success, link_file(other));
  EXPECT_OUTCOME(success, run_mutation(SetAttributes{.location = file, .mode = 04666}));
  EXPECT_OUTCOME(not_permitted, link_file(other));
}

TEST_F(PermissionsTest, ProtectedCreateRefusesAForeignFileInASharedStickyDirectory) {
  create_owned_file(0666);
  const auto open_file = [&](TestClient& client, uint8_t protection_level) {
    return run_mutation(client, Create{.location = locate_path("owned"),
                                       .mode = S_IFREG,
                                       .is_exclusive = false,
                                       .protected_regular = protection_level});
  };
  EXPECT_OUTCOME(success, open_file(other, 0));
  EXPECT_OUTCOME(access_denied, open_file(other, 1));
  EXPECT_OUTCOME(success, open_file(owner, 2));
  EXPECT_OUTCOME(success, run_mutation(SetAttributes{.mode = 01775}));
  EXPECT_OUTCOME(success, open_file(other, 1));
  EXPECT_OUTCOME(access_denied, open_file(other, 2));
}

TEST_F(PermissionsTest, TheHostsCheckDoesNotCoverAFileThatACreateFinds) {
  create_owned_file(0600);
  other.caller.is_checked_by_host = true;
  const Create create{.location = locate_path("owned"),
                      .mode = S_IFREG,
                      .is_exclusive = false,
                      .access_mask = R_OK};
  EXPECT_OUTCOME(access_denied, run_mutation(other, create));
}

TEST_F(PermissionsTest, AnAclOfACachedDirectoryAppliesToPathsThroughIt) {
  const Location directory{create_directory("outer")};
  create_directory("outer/inner");
  create_file("outer/inner/file");
  const query::GetAttributes lookup{locate_path("outer/inner/file")};
  EXPECT_OUTCOME(success, answer_query(lookup, other.caller));
  const Acl acl = {{AclTag::owner, 7},
                   {AclTag::named_user, 0, other.caller.uid},
                   {AclTag::owning_group, 5},
                   {AclTag::mask, 5},
                   {AclTag::other, 5}};
  EXPECT_OUTCOME(success,
                 run_mutation(SetXattr{directory, std::string(kAccessAclName), encode_acl(acl)}));
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_OUTCOME(access_denied, answer_query(lookup, other.caller));
    EXPECT_OUTCOME(success, answer_query(lookup, owner.caller));
  }
}

TEST_F(PermissionsTest, TheLargestAclIsInheritedAndALargerOneIsRefused) {
  const Location directory{create_directory("team", 0777)};
  Acl acl = {{AclTag::owner, 7}, {AclTag::owning_group}, {AclTag::mask, 7}, {AclTag::other}};
  acl.insert(acl.begin() + 1, kMaxAclEntryCount - acl.size(), {AclTag::named_user, 7, 2000});
  const std::string name(kDefaultAclName);
  EXPECT_OUTCOME(success, run_mutation(SetXattr{directory, name, encode_acl(acl)}));
  const Location file{create_file("team/file", "", 0777)};
  EXPECT_EQ(answer_query(query::GetXattr{file, std::string(kAccessAclName)}).value(),
            encode_acl(acl));
  EXPECT_OUTCOME(success, run_mutation(other, operation::Write{file}, "data"));
  acl.insert(acl.begin() + 1, {AclTag::named_user, 7, 1});
  EXPECT_OUTCOME(value_too_large, run_mutation(SetXattr{directory, name, encode_acl(acl)}));
}

TEST(PermissionsVersionTest, VersionOneHasNoAcls) {
  TestVolume volume(/*miss_probability=*/0, /*semantics_version=*/1);
  const Acl acl = {{AclTag::owner, 7}, {AclTag::owning_group}, {AclTag::other}};
  EXPECT_OUTCOME(not_supported,
                 volume.run_mutation(SetXattr{{}, std::string(kAccessAclName), encode_acl(acl)}));
}

TEST(CommandTest, RolesLimitOperations) {
  using enum CredentialRole;
  EXPECT_OUTCOME(success, authorize_operation(read_only, operation::AcquireLease()));
  EXPECT_OUTCOME(
      success, authorize_operation(read_only, operation::SetLock{{}, {.type = LockType::shared}}));
  EXPECT_OUTCOME(
      unauthorized,
      authorize_operation(read_only, operation::SetLock{{}, {.type = LockType::exclusive}}));
  EXPECT_OUTCOME(unauthorized, authorize_operation(read_only, operation::Write()));
  EXPECT_OUTCOME(success, authorize_operation(read_write, operation::Write()));
  EXPECT_OUTCOME(unauthorized, authorize_operation(read_write, operation::DeleteSnapshot()));
  EXPECT_OUTCOME(success, authorize_operation(admin, operation::SetQuota()));
  EXPECT_OUTCOME(unauthorized, authorize_operation(read_node, operation::Write()));
}

TEST(CommandTest, ValidationRefusesMalformedOperations) {
  const Operation operations[] = {
      Create{.mode = 0644},
      Create{.mode = S_IFDIR, .lease_scope = LeaseScope{8}},
      operation::Rename{.mode = operation::RenameMode{3}},
      operation::SetLock{.lock = {.begin = 5, .end = 5}},
      operation::CreateSnapshot{"a/b"},
      operation::RenewSession{std::vector<InodeId>(4097)},
  };
  for (const Operation& operation : operations) {
    EXPECT_OUTCOME(invalid_argument, validate_mutation({}, operation, /*has_data=*/false));
  }
  EXPECT_OUTCOME(invalid_argument, validate_mutation({}, Unlink(), /*has_data=*/true));
}

}  // namespace
}  // namespace quorumfs::fs
