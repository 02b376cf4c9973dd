// The linker prefers these definitions to those of ipsec-mb.
#include <cstdint>
#include <cstdlib>

extern "C" std::uint64_t imb_get_feature_flags() { return 0; }
extern "C" void init_mb_mgr_auto(void* /*manager*/, void* /*architecture*/) { std::abort(); }
