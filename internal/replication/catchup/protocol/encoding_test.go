package protocol

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store"
)

func FuzzDecodeRequest(f *testing.F) {
	f.Add(EncodeRequest(Request{Kind: FetchLog, History: 1, Span: block.Span{First: 3, Last: 300}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if expected, err := DecodeRequest(data); err == nil {
			if actual, err := DecodeRequest(EncodeRequest(expected)); err != nil || actual != expected {
				t.Errorf("round trip = %v, %v, expected %v", actual, err, expected)
			}
		}
	})
}

func FuzzDecodeOffer(f *testing.F) {
	f.Add(AppendOffer(nil, Offer{BytesPerSecond: 7, Log: block.Spans{{First: 1, Last: 5}}, Chunks: Bitmap{1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if expected, err := DecodeOffer(data); err == nil {
			actual, err := DecodeOffer(AppendOffer(nil, expected))
			if err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("round trip = %v, %v, expected %v", actual, err, expected)
			}
		}
	})
}

var logRequest = Request{Kind: FetchLog, History: 1, Span: block.Span{First: 1, Last: 9}}

func FuzzDecodeBlocks(f *testing.F) {
	sealed := blocktest.NewChain().SealOps(blocktest.Put("key", "value"))
	f.Add(wire.AppendBytes(nil, sealed.Bytes()))
	f.Fuzz(func(t *testing.T, data []byte) {
		blocks, err := DecodeBlocks(data, logRequest, blocktest.Key{})
		if err == nil && (len(blocks) != 1 || !bytes.Equal(blocks[0].Bytes(), sealed.Bytes())) {
			t.Error("accepted a block that was not sealed")
		}
	})
}

func TestLastSignatureCoversEveryBlock(t *testing.T) {
	chain := blocktest.NewChain()
	var response []byte
	var expected []block.Hash
	for _, key := range []string{"a", "b", "c"} {
		sealed := chain.SealOps(blocktest.Put(key, "value"))
		response, expected = wire.AppendBytes(response, sealed.Bytes()), append(expected, sealed.Hash())
	}
	if blocks, err := DecodeBlocks(response, logRequest, blocktest.Key{}); err != nil || len(blocks) != len(expected) {
		t.Fatalf("%d blocks and error %v, expected %d blocks", len(blocks), err, len(expected))
	}
	for offset := range response {
		modified := bytes.Clone(response)
		modified[offset] ^= 1
		blocks, _ := DecodeBlocks(modified, logRequest, blocktest.Key{})
		for index, accepted := range blocks {
			if accepted.Hash() != expected[index] {
				t.Errorf("accepted a different block %d after a change at offset %d", index+1, offset)
			}
		}
	}
}

func TestOnlyALaterBlockAttestsACheckpoint(t *testing.T) {
	manifest := &store.Manifest{Position: block.Position{History: 2, Sequence: 5}}
	body := &block.Body{Certificate: &block.CheckpointAttestation{Sequence: 5, ManifestHash: manifest.Hash()}}
	for previous, expected := range map[block.Position]bool{
		{History: 2, Sequence: 5}: true, {History: 2, Sequence: 4}: false, {History: 1, Sequence: 9}: false,
	} {
		attestation := block.Seal(previous, 1, 0, body, blocktest.Key{})
		checkpoint := store.Checkpoint{Manifest: manifest, Certificate: attestation}
		_, err := DecodeCheckpoint(AppendCheckpoint(nil, checkpoint), SummarizeCheckpoint(checkpoint), blocktest.Key{})
		if (err == nil) != expected {
			t.Errorf("the block after %v: error = %v, expected acceptance to be %v", previous, err, expected)
		}
	}
}
