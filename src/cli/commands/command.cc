#include "cli/commands/command.h"

#include "base/print.h"
#include "base/text.h"

namespace quorumfs::cli {
namespace {

template <typename T, Result<T> (*ParseValue)(std::string_view), std::string (*FormatValue)(T)>
CLI::Option* add_quantity_option(CLI::App& parser, const std::string& name, T& value,
                                 const std::string& description, T minimum) {
  const auto store_value = [name, &value, minimum](const std::string& text) {
    const Result<T> parsed = ParseValue(text);
    if (!parsed) throw CLI::ValidationError(name, parsed.error().message);
    if (*parsed < minimum) {
      throw CLI::ValidationError(name, text + " is below the minimum of " + FormatValue(minimum));
    }
    value = *parsed;
  };
  return parser.add_option_function<std::string>(name, store_value, description)
      ->default_str(value == T{} ? "" : FormatValue(value));
}

}  // namespace

void set_command_function(CLI::App& parser, std::function<Status()> run) {
  parser.callback([run = std::move(run)] {
    Status status = run();
    if (std::fflush(stdout) != 0 && status) status = make_system_error(errno, "write to stdout");
    if (std::ferror(stdout) != 0 && status)
      status = make_error(ErrorCode::io_error, "an earlier write to stdout failed");
    if (status) return;
    print_to(stderr, "quorumfs: {}\n", status.error());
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
                             const std::string& description, uint64_t minimum) {
  return add_quantity_option<uint64_t, parse_size, format_size>(parser, name, size, description,
                                                                minimum)
      ->type_name("SIZE");
}

CLI::Option* add_duration_option(CLI::App& parser, const std::string& name, Duration& duration,
                                 const std::string& description, Duration minimum) {
  return add_quantity_option<Duration, parse_duration, format_duration>(parser, name, duration,
                                                                        description, minimum)
      ->type_name("DURATION");
}

}  // namespace quorumfs::cli
