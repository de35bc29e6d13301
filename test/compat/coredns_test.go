package compat

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/hulvane/epilog/test/testcluster"
)

// resolveName returns the response code and the sorted A records of name.
func resolveName(server, name string) string {
	response, err := dns.Exchange(new(dns.Msg).SetQuestion(name, dns.TypeA), server)
	if err != nil {
		return err.Error()
	}
	var addresses []string
	for _, record := range response.Answer {
		addresses = append(addresses, " "+dns.Field(record, 1))
	}
	slices.Sort(addresses)
	return dns.RcodeToString[response.Rcode] + strings.Join(addresses, "")
}

func TestCoreDNSResolvesFromReplica(t *testing.T) {
	t.Parallel()
	requireProgram(t, "coredns")
	cluster, port := testcluster.Start(t, 1, 1), testcluster.ReservePorts(t)
	server := testcluster.FormatAddress(port)
	requireAnswer := func(name, expected string) {
		t.Helper()
		if actual := resolveName(server, name); actual != expected {
			t.Fatalf("%s resolves to %q, expected %q", name, actual, expected)
		}
	}
	cluster.RequireSuccess("apply", "--prefix", "/skydns/", getExamplePath("coredns/records.yaml"), "--wait")
	startProgram(t, []string{"DNS_PORT=" + strconv.Itoa(port), "REPLICA_ETCD=" + cluster.Nodes[1].Etcd},
		getExamplePath("coredns/run.sh"))
	testcluster.WaitUntil(t, "CoreDNS answers", func() bool {
		return resolveName(server, "www.edge.test.") == "NOERROR 192.0.2.20"
	})
	requireAnswer("api.edge.test.", "NOERROR 192.0.2.10 192.0.2.11")
	requireAnswer("missing.edge.test.", "NXDOMAIN")

	cluster.RequireSuccess("wait", cluster.RequireCommit("del", "/skydns/test/edge/api/1"))
	requireAnswer("api.edge.test.", "NOERROR 192.0.2.11")

	// CoreDNS asks for linearizable reads, but must keep working without any voter.
	cluster.Nodes[0].Kill()
	requireAnswer("api.edge.test.", "NOERROR 192.0.2.11")
}
