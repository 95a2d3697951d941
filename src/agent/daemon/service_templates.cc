// The Service's calls about templates.

#include "agent/daemon/disk_stream.h"
#include "agent/daemon/service.h"

namespace caravan {

grpc::Status Service::CreateTemplate(Context* context,
                                     grpc::ServerReader<api::TemplatePiece>* reader,
                                     api::Template* reply) {
  std::string name;
  const grpc::Status outcome = serve(context, reply, [&]() -> Result<api::Template> {
    const auto read = [&](api::TemplatePiece& piece) { return reader->Read(&piece); };
    std::optional<api::TemplatePiece> first;
    if (!read(first.emplace())) return invalid("a template needs a header");
    name = first->header().name();
    ASSIGN_OR_RETURN(const disk::Bases::Hold disk,
                     take_uploaded_disk(host_->disks->bases(), first->header(), read));
    return templates_->create([&](api::TemplatePiece& piece) {
      if (!first) return read(piece);
      piece = *std::exchange(first, {});
      return true;
    });
  });
  orders_.note({name});
  return record(context, {"create-template", "template " + name}, outcome);
}

grpc::Status Service::FetchTemplate(Context* context, const api::FetchTemplateRequest* request,
                                    api::Template* reply) {
  const grpc::Status outcome = serve(context, reply, [&] {
    return exchange_->fetch(*request, [&] { return context->IsCancelled(); });
  });
  orders_.note({request->name()});
  return record(context, {"copy-template", "template " + request->name()}, outcome);
}

grpc::Status Service::UndoFetch(Context* context, const api::FetchTemplateRequest* request,
                                api::Empty*) {
  grpc::Status outcome = serve_even_late(context, [&] {
    return templates_->undo_fetch(request->name(), request->id(), request->was_new());
  });
  if (!outcome.ok()) return outcome;  // Most often there was nothing to undo.
  return record(context, {"delete-template", "template " + request->name()}, outcome);
}

grpc::Status Service::DeleteTemplate(Context* context, const api::DeleteTemplateRequest* request,
                                     api::Empty*) {
  const grpc::Status outcome = serve_in_order(context, {request->name()}, [&] {
    return request->only_if_unused()
               ? templates_->remove_if_unused(request->name(), request->force(), request->digest())
               : templates_->remove(request->name(), request->force(), request->digest());
  });
  return record(context, {"delete-template", "template " + request->name()}, outcome);
}

grpc::Status Service::CheckTemplates(Context* context, const api::Names* request,
                                     api::TemplateList* reply) {
  return serve(context, reply, [&] {
    const std::set<std::string> names(request->names().begin(), request->names().end());
    return record_repairs(context, [&] { return templates_->confirm(names); });
  });
}

}  // namespace caravan
