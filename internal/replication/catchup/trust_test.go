package catchup

import (
	"strings"
	"testing"
	"unicode"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/store"
)

type untrustedSigner struct{}

func (untrustedSigner) Sign(block.Hash) []byte { return nil }

func TestFindLastUntrustedBlock(t *testing.T) {
	// Each letter is a block and names its term. Upper case is untrusted.
	for _, log := range []string{"", "a", "A", "aaabbb", "AAAaaaa", "aaaBbbccccc", "AaabbCCdddddd", "aaaaB"} {
		opened, err := store.Open(store.Options{Directory: t.TempDir()})
		requireNoError(t, err)
		chain := blocktest.NewChain()
		for _, letter := range log {
			chain.Term, chain.Signer = uint64(unicode.ToLower(letter)), (blocktest.Key{})
			if unicode.IsUpper(letter) {
				chain.Signer = untrustedSigner{}
			}
			requireNoError(t, opened.Apply(chain.SealBody(&block.Body{})))
		}
		runner := &Runner{config: Config{Store: opened, Verifier: blocktest.Key{}}}
		actual, expected := runner.FindLastUntrustedBlock().Sequence,
			uint64(strings.LastIndexFunc(log, unicode.IsUpper)+1)
		if actual != expected {
			t.Errorf("log %q: last untrusted sequence = %d, expected %d", log, actual, expected)
		}
		requireNoError(t, opened.Close())
	}
}
