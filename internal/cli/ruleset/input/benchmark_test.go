package input

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func BenchmarkLoadMillionShuffledRecords(b *testing.B) {
	var input []byte
	for _, number := range rand.New(rand.NewPCG(1, 2)).Perm(1_000_000) {
		input = fmt.Appendf(input,
			`{"key":"routes/host-%07d.example.com","value":"{\"backend\":\"10.0.0.1:8080\",\"weight\":1,\"id\":\"%016[1]x\"}"}`+"\n", number)
	}
	b.SetBytes(int64(len(input)))
	for b.Loop() {
		source, _ := OpenSource(StandardInput, bytes.NewReader(input), Options{Prefix: "routes/"})
		if _, err := source.Load(); err != nil {
			b.Fatal(err)
		}
	}
}
