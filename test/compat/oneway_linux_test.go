package compat

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestStatusAtASiteBehindAFirewall(t *testing.T) {
	t.Parallel()
	f := startTroubledFleet(t)
	site := f.nodes[5]
	waitForStatus := func(expected string) (output string) {
		testcluster.WaitUntil(t, "status says "+expected, func() bool {
			output, _ = f.runEpilog(site, "status")
			return strings.Contains(output, expected)
		})
		return output
	}
	waitForStatus("Writes are available")
	f.core.runScript(`nft 'add table ip firewall
		add chain ip firewall in { type filter hook prerouting priority 0; }
		add rule ip firewall in iif remote udp dport { 7401, 7411, 7421 } drop'`)
	f.waitForSuccess(site, "put through-peers 1 --wait") // It still reaches the other sites, which carry its calls.
	waitForStatus("Writes are available")
	f.core.runScript("nft add rule ip firewall in iif remote drop")
	testcluster.WaitUntil(t, "the site's own status names the cause", func() bool {
		output, _ := f.runEpilog(site, "status --json")
		return strings.Contains(output, "no peer replies")
	})
	if output := waitForStatus("cut-off is cut off"); strings.Contains(output, "unreachable") {
		t.Errorf("a site that cannot send blames others:\n%s", output)
	}
}
