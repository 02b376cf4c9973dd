// Converts between the types of the C and C++ APIs. Invalid arguments throw Error.
#pragma once

#include "hst/connector.h"
#include "hst/credential_files.h"
#include "hst/delivery_log.h"
#include "hst/endpoint.h"
#include "hst/hst.h"

namespace hst::c_api {

inline const char* to_string_or_empty(const char* text) { return text == nullptr ? "" : text; }
ByteView to_byte_view(const void* data, std::size_t size, const char* parameter);

CredentialFiles to_credential_files(const hst_config& config);
DeliveryLogConfig to_log_config(const hst_config& config);
// Leaves `credentials` and `delivery_store` unset.
EndpointConfig to_endpoint_config(const hst_config& config);
HandoffTarget to_handoff_target(const hst_handoff_target* target);
LogonOptions to_logon_options(const hst_logon_options* options);
Reason to_reason(const hst_reason& reason);

hst_connection_info to_c_info(const ConnectionInfo& info);
hst_log_record to_c_record(const DeliveryRecord& record);

}  // namespace hst::c_api
