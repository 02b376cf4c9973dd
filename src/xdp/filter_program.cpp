#include "xdp/filter_program.h"

#include <bpf/bpf.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include <vector>

#include "xdp/udp_frame.h"

namespace hst::xdp {
namespace {

// The condition (frame[offset] & mask) == value.
struct ByteCondition {
  std::size_t offset;
  std::uint8_t value;
  std::uint8_t mask = UINT8_MAX;
};

std::vector<ByteCondition> list_conditions(const SocketAddress& address) {
  const FrameLayout& layout = get_layout(address);
  std::vector<ByteCondition> conditions{{layout.protocol_offset, IPPROTO_UDP}};
  const auto add_word = [&](std::size_t offset, std::uint16_t value, std::uint16_t mask = UINT16_MAX) {
    for (const int shift : {8, 0})
      conditions.push_back(
          {offset++, static_cast<std::uint8_t>(value >> shift), static_cast<std::uint8_t>(mask >> shift)});
  };
  add_word(FrameLayout::kEtherTypeOffset, layout.ether_type);
  add_word(layout.get_udp_offset() + offsetof(udphdr, dest), address.port);
  std::size_t offset = layout.get_destination_offset();
  for (const std::uint8_t byte : ByteView{address.ip}.last(layout.address_size))
    conditions.push_back({offset++, byte});
  if (address.is_ipv4()) {
    conditions.push_back({FrameLayout::kIpOffset, kIpv4WithoutOptions});
    add_word(FrameLayout::kIpv4FragmentOffset, 0, IP_MF | IP_OFFMASK);
  }
  return conditions;
}

// The address is part of the instructions, so the build needs no BPF compiler.
std::vector<bpf_insn> generate_instructions(int interface_index, const SocketAddress& address,
                                            std::size_t max_frame_size, int socket_map) {
  constexpr std::uint8_t kContext = BPF_REG_1;
  constexpr std::uint8_t kFrame = BPF_REG_2;
  constexpr std::uint8_t kFrameEnd = BPF_REG_3;
  constexpr std::uint8_t kValue = BPF_REG_4;
  std::vector<bpf_insn> instructions;
  const auto add_immediate = [&](std::uint8_t code, std::uint8_t target, std::size_t value) {
    instructions.push_back({.code = code, .dst_reg = target, .imm = static_cast<std::int32_t>(value)});
  };
  const auto add_load = [&](int size, std::uint8_t target, std::uint8_t pointer, std::size_t offset) {
    instructions.push_back({static_cast<std::uint8_t>(BPF_LDX | BPF_MEM | size), target, pointer,
                            static_cast<std::int16_t>(offset)});
  };
  // Jumps if `size` compares to the frame's size in that way.
  const auto add_size_jump = [&](int comparison, std::size_t size) {
    instructions.push_back({BPF_ALU64 | BPF_MOV | BPF_X, kValue, kFrame});
    add_immediate(BPF_ALU64 | BPF_ADD, kValue, size);
    instructions.push_back({static_cast<std::uint8_t>(BPF_JMP | comparison | BPF_X), kValue, kFrameEnd});
  };

  // On a bond, the program runs for the member interfaces, whose frames the sockets cannot take.
  add_load(BPF_W, kValue, kContext, offsetof(xdp_md, ingress_ifindex));
  add_immediate(BPF_JMP | BPF_JNE, kValue, interface_index);
  add_load(BPF_W, kFrame, kContext, offsetof(xdp_md, data));
  add_load(BPF_W, kFrameEnd, kContext, offsetof(xdp_md, data_end));
  add_size_jump(BPF_JGT, get_layout(address).get_payload_offset());
  add_size_jump(BPF_JLE, max_frame_size + 1);
  for (const auto& [offset, value, mask] : list_conditions(address)) {
    add_load(BPF_B, kValue, kFrame, offset);
    if (mask != UINT8_MAX) add_immediate(BPF_ALU64 | BPF_AND, kValue, mask);
    add_immediate(BPF_JMP | BPF_JNE, kValue, value);
  }
  const std::size_t condition_end = instructions.size();

  // return bpf_redirect_map(socket_map, context->rx_queue_index, XDP_PASS). The map takes two instructions.
  add_load(BPF_W, BPF_REG_2, kContext, offsetof(xdp_md, rx_queue_index));
  instructions.push_back({BPF_LD | BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, socket_map});
  instructions.emplace_back();
  add_immediate(BPF_ALU64 | BPF_MOV, BPF_REG_3, XDP_PASS);
  instructions.push_back({.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_redirect_map});
  instructions.push_back({BPF_JMP | BPF_EXIT});

  // Every jump above leads here: return XDP_PASS.
  for (std::size_t index = 0; index < condition_end; ++index) {
    if (BPF_CLASS(instructions[index].code) == BPF_JMP)
      instructions[index].off = static_cast<std::int16_t>(instructions.size() - index - 1);
  }
  add_immediate(BPF_ALU64 | BPF_MOV, BPF_REG_0, XDP_PASS);
  instructions.push_back({BPF_JMP | BPF_EXIT});
  return instructions;
}

}  // namespace

FilterProgram::FilterProgram(const NetworkInterface& interface, const SocketAddress& address,
                             std::size_t max_frame_size)
    : interface_(interface),
      socket_map_(check_xdp_result(bpf_map_create(BPF_MAP_TYPE_XSKMAP, "hst_sockets", sizeof(std::uint32_t),
                                                  sizeof(int), interface.receive_queue_count, nullptr),
                                   "create an XDP socket map", interface)) {
  const auto instructions =
      generate_instructions(interface.index, address, max_frame_size, socket_map_.get());
  const OwnedDescriptor program{
      check_xdp_result(bpf_prog_load(BPF_PROG_TYPE_XDP, "hst_filter", /*license=*/"", instructions.data(),
                                     instructions.size(), nullptr),
                       "load the XDP program", interface)};
  link_ = OwnedDescriptor{check_xdp_result(bpf_link_create(program.get(), interface.index, BPF_XDP, nullptr),
                                           "attach the XDP program", interface)};
}

void FilterProgram::add_socket(std::uint32_t queue_index, int socket_descriptor) {
  check_xdp_result(bpf_map_update_elem(socket_map_.get(), &queue_index, &socket_descriptor, BPF_ANY),
                   "register an AF_XDP socket", interface_);
}

}  // namespace hst::xdp
