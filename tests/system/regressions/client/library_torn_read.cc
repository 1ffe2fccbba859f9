// Usage: program CONFIG ROUND_COUNT. In each round, reads /file-N in several threads while
// write_file replaces its contents. Prints each result that is neither the old nor the new
// contents.
#include <algorithm>
#include <atomic>
#include <cstdio>
#include <thread>

#include "client/blocking_client.h"

int main(int, char** arguments) {
  const auto reader = std::move(*quorumfs::client::BlockingClient::connect(arguments[1]));
  const auto writer = std::move(*quorumfs::client::BlockingClient::connect(arguments[1]));
  for (int index = 0; index < std::atoi(arguments[2]); ++index) {
    const std::string path = "/file-" + std::to_string(index);
    const std::string old_contents = *reader->read_file(path);
    const std::string new_contents(old_contents.size(), 'N');
    std::atomic<bool> is_replaced = false;
    std::vector<std::jthread> threads;
    while (threads.size() < 4) {
      threads.emplace_back([&] {
        while (!is_replaced) {
          const auto contents = reader->read_file(path);
          if (!contents || *contents == old_contents || *contents == new_contents) continue;
          std::printf("%s: old_byte_count=%zd new_byte_count=%zd\n", path.c_str(),
                      std::ranges::count(*contents, 'O'), std::ranges::count(*contents, 'N'));
        }
      });
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    const bool has_succeeded = writer->write_file(path, new_contents).has_value();
    is_replaced = true;
    if (!has_succeeded) return 1;
  }
}
