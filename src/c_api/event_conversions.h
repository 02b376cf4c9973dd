// Converts events to the C API. Each result points into the arguments.
#pragma once

#include "hst/connector.h"
#include "hst/hst.h"

namespace hst::c_api {

hst_event to_c_event(const Event& event, std::string& text_storage);
hst_event to_c_event(const Connector& connector, const ConnectorEvent& event, std::string& text_storage);
hst_event to_c_event(ConnectionHandle handle, const HandoffActivated& activated);

}  // namespace hst::c_api
