#pragma once

// The commands that only map their arguments to one API call.

#include "cli/framework/command.h"

namespace handoff::cli {

inline Parameter make_name_parameter(const std::string& noun) {
  return {"NAME", kNameType, "Name of the " + noun, Arity::kRequired};
}

inline Parameter make_id_parameter(const std::string& noun) {
  return {"ID", make_integer_type(1, UINT64_MAX), "ID of the " + noun, Arity::kRequired};
}

inline Parameter make_discard_parameter() {
  return {"--discard-unflushed", kFlagType,
          "Drop the acknowledged writes that a full storage server refuses"};
}

inline Output make_deletion_output(const std::string& noun) {
  return Output().set_field("is_deleted", true).set_text("deleted the " + noun + "\n");
}

// A kind of object that is identified by a name or an ID.
struct ObjectKind {
  std::string noun;
  std::string example_key;

  // `make_output` maps the response to an Output.
  template <typename Request, typename Response, typename MakeOutput = Output (*)(const Response&)>
  Command make_command(
      std::string verb, std::string help, const client::Method<Request, Response>& method,
      MakeOutput make_output = [](const Response& response) { return Output(response); }) const {
    return {.verb = std::move(verb),
            .help = std::move(help),
            .parameters = {kHasName<Request> ? make_name_parameter(noun) : make_id_parameter(noun)},
            .examples = {example_key},
            .run = [method, make_output](Invocation& invocation) -> Result<Output> {
              ASSIGN_OR_RETURN(const Response response,
                               invocation.call(method, make_request<Request>(invocation)));
              return make_output(response);
            }};
  }

  template <typename Request>
  Command make_delete_command(std::string help, const client::Method<Request, wire::Empty>& method) const {
    return make_command("delete", std::move(help), method,
                        [noun = noun](const wire::Empty&) { return make_deletion_output(noun); });
  }

 private:
  template <typename Request>
  static constexpr bool kHasName = std::is_same_v<Request, v1::NameRequest>;

  template <typename Request>
  static Request make_request(const Invocation& invocation) {
    if constexpr (kHasName<Request>) {
      return client::make_name_request(invocation.get_string("NAME"));
    } else {
      return client::make_operation_request(*invocation.get_integer("ID"));
    }
  }
};

// The parameters of a list command, and how they become its request.
template <typename Request>
struct ListFilter {
  Parameters parameters;
  std::function<void(const Invocation&, Request&)> fill_request = [](const Invocation&, Request&) {};
};

inline ListFilter<v1::ListRequest> make_host_filter() {
  return {{{"--host", kNameType, "Only those on this host"}},
          [](const Invocation& invocation, v1::ListRequest& request) {
            request.set_host(invocation.get_string("--host"));
          }};
}

// The first field of Response is the list.
template <typename Request, typename Response>
Command make_list_command(std::string help, const client::Method<Request, Response>& method,
                          const Columns& columns, const ListFilter<Request>& filter = {}) {
  return {.verb = "list",
          .help = std::move(help),
          .parameters = filter.parameters,
          .examples = {"", "--json"},
          .run = [method, columns, filter](Invocation& invocation) -> Result<Output> {
            Request request;
            filter.fill_request(invocation, request);
            if (invocation.is_json()) {
              ASSIGN_OR_RETURN(const Response list, invocation.call(method, request));
              return Output(list);
            }
            ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
            Table table(columns);
            RETURN_IF_ERROR(
                client->visit_pages(method, request, [&](const Response& page) { table.add_rows(page); }));
            return Output().set_text(table.format_text());
          }};
}

}  // namespace handoff::cli
