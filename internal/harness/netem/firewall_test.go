package netem

import "testing"

func TestFirewallPassesOnlyAnswers(t *testing.T) {
	buildPacket := func(protocol, tcpFlags byte) []byte {
		packet := make([]byte, 40)
		packet[0], packet[9], packet[33] = 0x45, protocol, tcpFlags
		return packet
	}
	syn, synAck, datagram := buildPacket(6, 0x02), buildPacket(6, 0x12), buildPacket(17, 0)
	for _, blocksUDP := range []bool{false, true} {
		inside, outside := new(Host), new(Host)
		inside.BlockInbound(blocksUDP)
		for _, step := range []struct {
			name             string
			packet           []byte
			sender, receiver *Host
			expected         bool
		}{
			{"inbound connection", syn, outside, inside, false},
			{"outbound connection", syn, inside, outside, true},
			{"its acceptance", synAck, outside, inside, true},
			{"first datagram inbound", datagram, outside, inside, false},
			{"outbound datagram", datagram, inside, outside, !blocksUDP},
			{"its answer", datagram, outside, inside, !blocksUDP},
		} {
			if actual := passFirewalls(step.packet, step.sender, step.receiver); actual != step.expected {
				t.Errorf("blocksUDP=%t: %s passes = %t, expected %t", blocksUDP, step.name, actual, step.expected)
			}
		}
	}
}
