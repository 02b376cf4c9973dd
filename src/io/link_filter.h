#pragma once

#include <linux/filter.h>

#include <span>

namespace hst::io {

// A classic BPF program for SO_ATTACH_REUSEPORT_CBPF. It selects the second socket of a port for the
// datagrams of peer links, and the first for all others. It reads only the payload, so it needs no list of
// the peers, and works behind a proxy. A forged datagram gains no more than an earlier read.
std::span<const sock_filter> get_link_filter();

}  // namespace hst::io
