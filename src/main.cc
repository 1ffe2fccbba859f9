#include "cli/commands/command_table.h"

// Read by jemalloc. With an arena for each thread, freed chunk buffers multiply the resident
// memory. The shards keep small allocations from contending. See journal/posix-conformance.md.
// A thread's cache holds the coroutine frames of a whole batch of requests: see
// journal/execution-thread.md. By default a freed extent serves no allocation below 1/64 of its
// size, so an evicted batch of mapped pages would stay resident beside the next one.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" const char* const malloc_conf =
    "narenas:1,bin_shards:1-14336:8,lg_extent_max_active_fit:20,"
    "tcache_nslots_small_min:256,tcache_nslots_small_max:512,tcache_gc_incr_bytes:1048576";

int main(int argc, char** argv) { return quorumfs::cli::run_command_line({argv, argv + argc}); }
