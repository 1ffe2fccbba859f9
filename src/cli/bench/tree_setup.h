// The unmeasured work before and after a run.
#pragma once

#include "cli/bench/driver.h"
#include "cli/bench/workload.h"

namespace quorumfs::cli::bench {

// Returns once `files`, whose view may lag, shows `file`.
Task<Status> poll_for_file(FileAccess& files, const Location& file, Duration timeout = 60s);

// Writes `dataset` unless it is complete. Several processes may do so at once, and an interrupted
// attempt may be repeated.
Status populate_dataset(Driver& driver, const Dataset& dataset, size_t task_count);

// Creates `directory` and its missing parents.
Status create_directories(Driver& driver, const Location& directory);

// Waits until every client sees all of `dataset`, since some may read from a node that lags.
Status wait_for_dataset(Driver& driver, const Dataset& dataset);
Status wait_until_visible(Driver& driver, const Location& file);

Status remove_tree(Driver& driver, const Location& directory, size_t task_count);

}  // namespace quorumfs::cli::bench
