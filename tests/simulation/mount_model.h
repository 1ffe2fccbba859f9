#pragma once

#include "mount/coherence/cache_owner.h"
#include "simulation/fence_model.h"
#include "simulation/kernel_model.h"

namespace quorumfs {

// A mount without names: the system calls of a KernelModel, in front of the real CacheOwner and a
// real client. Its requests are translated as in mount/operations. No call may be cancelled.
class MountModel {
 public:
  struct Descriptor {
    uint64_t node_id = 0;
    uint64_t handle = 0;
  };

  // Called when the daemon answers a change, which is before the kernel applies that reply.
  using ReplyObserver = std::function<void(const Result<MutationResult>&)>;

  MountModel(Runtime& kernel_runtime, SimulatedMachine& daemon, client::Client& client,
             KernelModel::Options options);

  // The descriptor is open for reading and writing, unless the client is read-only.
  Task<Result<Descriptor>> open_file(InodeId file);
  Task<Result<Descriptor>> create_file(Location location);
  Task<> close_file(Descriptor file);

  // open(O_TRUNC) and close.
  Task<Status> truncate_by_open(InodeId file, ReplyObserver on_reply);

  Task<Status> stat_file(Descriptor file);

  // fstat, whose thread then waits for the inode's lock.
  Task<Status> stat_and_lock_file(Descriptor file);

  Task<Result<uint64_t>> seek_end(Descriptor file);

  // sendfile, of at most one page.
  Task<Result<std::string>> splice_page(Descriptor file, uint64_t offset);

  // Returns true if copy_file_range at `offset` returns zero without asking the daemon.
  Task<Result<bool>> is_copy_at_end(Descriptor file, uint64_t offset);

  // An `offset` of nullopt appends. Returns the descriptor's new offset, and repeats the call after
  // EINTR.
  Task<Result<uint64_t>> write_file(Descriptor file, std::optional<uint64_t> offset,
                                    std::string data, ReplyObserver on_reply);

  // A write by io_uring or AIO that ends within the kernel's size. It holds no lock, and the kernel
  // leaves its size as it is. The request reaches the daemon after `delay`.
  Task<Status> write_asynchronously(Descriptor file, uint64_t offset, std::string data,
                                    Duration delay);

  // ftruncate, or fchmod if `size` is nullopt.
  Task<Status> set_attributes(Descriptor file, std::optional<uint64_t> size,
                              ReplyObserver on_reply);

  // Dirties a page through a shared mapping, and stores `value` in it if there is one. Fails with
  // no_such_offset in place of SIGBUS.
  Task<Status> store_byte(Descriptor file, uint64_t offset, std::optional<char> value);
  Task<Status> sync_mapping(Descriptor file);

  // True while a caller that gets no CPU keeps a daemon without a fence from inflating the size of
  // `file`, although its lease has lapsed. No daemon can prevent that: see journal/late-replies.md.
  bool is_inflation_prevented(Descriptor file);

  KernelModel& get_kernel() { return kernel_; }
  FenceModel& get_fence() { return fence_; }

  // Runs `task` as a process on the mount's host.
  void spawn_process(Task<> task) { kernel_tasks_.spawn(std::move(task)); }

 private:
  class Grants final : public mount::RestartState {
   public:
    uint32_t get_generation() const override { return 0; }
    void record_view(Txid /*txid*/) override {}
    Txid get_view_txid() const override { return 0; }
    InodeId record_lookup(pid_t, InodeId, std::string_view, InodeId) override { return {}; }
    Result<size_t> add_grant(uint64_t node_id) override { return node_id; }
    void remove_grant(size_t /*index*/) override {}
    void record_lock(size_t /*index*/) override {}
    std::vector<Grant> list_grants() const override { return {}; }
  };

  // A thread for the length of one system call.
  class Thread {
   public:
    explicit Thread(KernelModel& kernel, mount::ReadCall call = mount::ReadCall::direct)
        : kernel_(kernel), id_(kernel.start_thread(call)) {}
    Thread(Thread&&) = delete;
    ~Thread() { kernel_.finish_thread(id_); }

    pid_t get_id() const { return id_; }

   private:
    KernelModel& kernel_;
    const pid_t id_;
  };

  template <typename T>
  using Handler = std::function<Task<Result<T>>(mount::Upcall&)>;

  // Returns when the calling thread runs again after the reply.
  template <typename T>
  Task<Result<T>> send_request(uint64_t node_id, pid_t thread_id, Handler<T> handler);
  template <typename T>
  Task<> answer_request(mount::Upcall upcall, Handler<T> handler, Future<Result<T>> reply);

  Task<Result<Descriptor>> answer_open(mount::Upcall& upcall, InodeId file);
  Descriptor add_file(uint64_t node_id, std::unique_ptr<client::FileHandle> handle);
  Task<Result<uint64_t>> get_size(KernelModel::Inode& inode, pid_t thread_id, bool seeks_end);
  Task<Status> fetch_attributes(KernelModel::Inode& inode, const Thread& thread, bool seeks_end);
  bool has_unfenced_lapse(Duration delay) const;
  bool has_late_caller(uint64_t node_id) const;
  void record_assigned_size(uint64_t node_id, uint64_t size);
  Task<> write_page(KernelModel::Inode& inode, uint64_t offset, std::string data);
  Task<Status> load_page(Descriptor file, uint64_t offset);
  Task<Status> read_pages(Descriptor file, mount::ByteRange range);

  SimulatedMachine& daemon_;
  client::Client& client_;
  const uint32_t access_mask_;
  KernelModel kernel_;
  FenceModel fence_;
  Grants grants_;
  std::map<uint64_t, mount::OpenFile> files_;    // By handle.
  std::map<uint64_t, uint64_t> mapped_handles_;  // By node ID.
  std::set<uint64_t> answered_seeks_;  // The node IDs whose lseek has yet to read the size.
  // By node ID, for each lseek, create or change of attributes that has yet to apply its reply.
  std::map<uint64_t, MonotonicTime> size_reply_times_;
  std::map<uint64_t, MonotonicTime> inflation_deadlines_;  // By node ID.
  uint64_t last_handle_ = 0;
  mount::CacheOwner cache_;
  TaskScope daemon_tasks_;
  TaskScope kernel_tasks_;
};

}  // namespace quorumfs
