package input

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func BenchmarkLoadMillionShuffledEntries(b *testing.B) {
	const value = `"{\"backend\":\"10.0.0.1:8080\",\"weight\":1}"`
	// Each template gets a number and its three low bytes.
	for _, test := range []struct {
		name             string
		format           Format
		header, template string
	}{
		{"records", JSONLines, "", `{"key":"p/host-%07[1]d.example.com","value":` + value + "}"},
		{"network records", JSONLines, "", `{"key":"p/10.%[2]d.%d.%d/32","value":"1"}`},
		{"yaml", YAML, "", "host-%07[1]d.example.com: " + value},
		{"csv", CSV, "key,value\n", "host-%07[1]d.example.com,pool-a"},
		{"quoted csv", CSV, "key,value\n", `"host-%07[1]d.example.com","pool-a"`},
		{"ipv4 list", List, "", "10.%[2]d.%d.%d"},
		{"ipv6 list", List, "", "2001:db8:1%[2]x:1%02x:1%02x::/80"},
		{"haproxy hosts", HAProxyMap, "", "host-%07[1]d.example.com pool-a"},
		{"haproxy addresses", HAProxyMap, "", "10.%[2]d.%d.%d pool-%[4]d"},
		{"hosts", List, "", "0.0.0.0 host-%07[1]d.example.com"},
	} {
		b.Run(test.name, func(b *testing.B) {
			input := []byte(test.header)
			for _, n := range rand.New(rand.NewPCG(1, 2)).Perm(1_000_000) {
				input = fmt.Appendf(input, test.template+"\n", n, n>>16, byte(n>>8), byte(n))
			}
			b.SetBytes(int64(len(input)))
			for b.Loop() {
				source, _ := OpenSource(StandardInput, bytes.NewReader(input), Options{
					Prefix: "p/", Format: test.format,
				})
				if _, err := source.Load(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
