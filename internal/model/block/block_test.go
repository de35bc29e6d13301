package block_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

func buildFullBody() *block.Body {
	ops := []kv.Op{
		{Kind: kv.Put, Key: []byte("a"), Value: []byte("1"), ExpiresAt: 99},
		{Kind: kv.Put, Key: []byte("b"), Value: []byte("2"), ExpiresAt: 99, ElapsedDeadline: 99},
		{Kind: kv.Restate, Key: []byte("b"), ExpiresAt: 99, ElapsedDeadline: 7, IsPublished: true},
		{Kind: kv.Delete, Space: kv.System, Key: []byte("b")},
		kv.DeletePrefix(kv.User, []byte("c/")), kv.DeletePrefix(kv.User, []byte("\xff")),
	}
	return &block.Body{
		Fragments: []block.Fragment{{StagingID: 4, Ops: ops, PartialValue: []byte("x")}},
		Transactions: []block.Transaction{
			{
				Modifies: true, Override: true, RequestID: "r", RequestDigest: 7, Author: "deploy", Message: "m",
				Ops: ops,
			},
			{ConditionFailed: true, RequestID: "s", IsRequestIDScoped: true},
			{Modifies: true, Staged: &block.StagedReference{ID: 3, FragmentCount: 2, Hash: block.Hash{1}}},
		},
		AbortedStagings: []uint64{2}, Checkpoint: true,
		Certificate: &block.CheckpointAttestation{Sequence: 1, ManifestHash: block.Hash{2}},
	}
}

func TestBlockRoundTrip(t *testing.T) {
	body := buildFullBody()
	sealed := blocktest.NewChain().SealBody(body)
	parsed, err := block.Parse(sealed.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	if parsed.Position() != sealed.Position() || parsed.Index != 3 || !parsed.Follows(block.Origin) ||
		parsed.Verify(blocktest.Key{}) != nil {
		t.Errorf("parsed header %+v, expected the valid %+v", parsed.Header, sealed.Header)
	}
	if decoded, err := parsed.DecodeBody(); err != nil || !reflect.DeepEqual(decoded, body) {
		t.Errorf("DecodeBody = %+v, %v, expected %+v", decoded, err, body)
	}
}

func TestReusedDecoderMatchesDecodeBody(t *testing.T) {
	random, decoder := rand.New(rand.NewPCG(1, 2)), block.NewDecoder()
	// The larger sizes exceed each of the decoder's buffers.
	for _, size := range []struct{ transactionCount, maxOpCount, valueSize int }{
		{20, 5, 100}, {0, 1, 0}, {3000, 3, 10}, {10, 3, 50}, {4, 5000, 1}, {300, 3, 5000}, {50, 10, 10},
	} {
		body := &block.Body{}
		for range size.transactionCount {
			var ops []kv.Op
			for range random.IntN(size.maxOpCount) {
				value := bytes.Repeat([]byte{byte(random.Uint32())}, size.valueSize)
				ops = append(ops, kv.Op{Key: value[:1], Value: value})
			}
			body.Transactions = append(body.Transactions, block.Transaction{Modifies: true, Ops: ops})
		}
		decoded, err := decoder.DecodeBody(blocktest.NewChain().SealBody(body))
		if err != nil || !reflect.DeepEqual(decoded, body) {
			t.Errorf("the decoded body of size %+v differs from the sealed one; error = %v", size, err)
		}
	}
}

func TestEveryBitFlipIsDetected(t *testing.T) {
	for _, body := range []*block.Body{buildFullBody(), buildBodyWithAttachments(t, 10, 20)} {
		encoded := blocktest.NewChain().SealBody(body).Bytes()
		for bit := range 8 * len(encoded) {
			damaged := bytes.Clone(encoded)
			damaged[bit/8] ^= 1 << (bit % 8)
			if parsed, err := block.Parse(damaged); err == nil && parsed.Verify(blocktest.Key{}) == nil {
				t.Fatalf("block verifies with bit %d flipped", bit)
			}
		}
	}
}

func TestOversizedBodyIsRefused(t *testing.T) {
	sealed := blocktest.NewChain().SealOps(kv.Op{Key: []byte("a"), Value: make([]byte, block.MaxBodySize)})
	if _, err := sealed.DecodeBody(); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("DecodeBody error = %v, expected ErrMalformed", err)
	}
}

// FuzzDecode treats its input both as a block and as an uncompressed body.
func FuzzDecode(f *testing.F) {
	f.Add(blocktest.NewChain().SealBody(buildFullBody()).Bytes())
	f.Add(blocktest.NewChain().SealBody(buildBodyWithAttachments(f, 10, 20)).Bytes())
	f.Add([]byte{0, 1, 1, 0, 0, 0, 0, 0, 0, 1, 0, 0, 1, 'a', 1, 'b', 0, 0, 0, 0})
	header := slices.Concat([]byte{block.FormatVersion, 1, 1, 1, 1, 2, 0, 0}, make([]byte, len(block.Hash{})))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, encoded := range [][]byte{data, wire.AppendBytes(slices.Clip(header), wire.Compress(data))} {
			parsed, err := block.ParseStored(encoded) // Parse would stop at the hash of a changed attachment.
			if err != nil {
				continue
			}
			if _, err := block.ParseDetached(parsed.Detach().Bytes()); err != nil && !parsed.IsFiltered() {
				t.Fatalf("parse the detached block: %v", err)
			}
			body, err := parsed.DecodeBody()
			if err != nil {
				continue
			}
			again, err := block.Seal(parsed.Previous(), 1, 0, body, blocktest.Key{}).DecodeBody()
			if err != nil || !reflect.DeepEqual(again, body) {
				t.Fatalf("second decoding = %+v, %v, expected %+v", again, err, body)
			}
		}
	})
}
