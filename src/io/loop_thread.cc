#include "io/loop_thread.h"

#include <pthread.h>

namespace quorumfs {

LoopThread::LoopThread(std::string thread_name, EventLoop& loop, EventLoop::Callback run_loop)
    : loop_(loop),
      thread_([name = std::move(thread_name), run_loop = std::move(run_loop)]() mutable {
        pthread_setname_np(pthread_self(), name.c_str());
        run_loop();
      }) {}

}  // namespace quorumfs
