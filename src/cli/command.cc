#include "cli/command.h"

#include "base/text.h"

namespace quorumfs::cli {
namespace {

template <typename T>
CLI::Option* add_parsed_option(CLI::App& parser, const std::string& name, T& value,
                               const std::string& description,
                               Result<T> (*parse_value)(std::string_view)) {
  const auto store_value = [name, &value, parse_value](const std::string& text) {
    const Result<T> parsed = parse_value(text);
    if (!parsed) throw CLI::ValidationError(name, parsed.error().message);
    value = *parsed;
  };
  return parser.add_option_function<std::string>(name, store_value, description);
}

}  // namespace

void set_command_function(CLI::App& parser, std::function<Status()> run) {
  parser.callback([run = std::move(run)] {
    Status status = run();
    if (status && std::fflush(stdout) != 0) status = make_system_error(errno, "write to stdout");
    if (status) return;
    fmt::print(stderr, "quorumfs: {}\n", status.error());
    throw CLI::RuntimeError(1);
  });
}

CLI::App& add_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description) {
  return *parent.add_subcommand(name, description)->require_subcommand(1);
}

void add_config_option(CLI::App& parser, std::string& config_path) {
  parser.add_option("--config", config_path, "The client configuration")
      ->type_name("FILE")
      ->envname("QUORUMFS_CONFIG")
      ->required();
}

CLI::Option* add_size_option(CLI::App& parser, const std::string& name, uint64_t& size,
                             const std::string& description) {
  return add_parsed_option(parser, name, size, description, parse_size)
      ->type_name("SIZE")
      ->default_str(size == 0 ? "" : format_size(size));
}

CLI::Option* add_duration_option(CLI::App& parser, const std::string& name, Duration& duration,
                                 const std::string& description) {
  return add_parsed_option(parser, name, duration, description, parse_duration)
      ->type_name("DURATION")
      ->default_str(duration == 0s ? "" : format_duration(duration));
}

}  // namespace quorumfs::cli
