package store

import (
	"os"
	"testing"

	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/format1"
)

// FuzzDecoders gives the same bytes, behind valid checksums, to every decoder of the package.
func FuzzDecoders(f *testing.F) {
	const envelopeSize = 5
	m, s := newModel(5), openStore(f, Options{Directory: f.TempDir()})
	certified := addCertifiedCheckpoint(f, s, m, 6)
	installer, _, err := transferChunks(s, s, certified, nil)
	requireNoError(f, err)
	plan, err := os.ReadFile(installer.targetPath)
	requireNoError(f, err)
	files, err := os.ReadFile(s.disk.getPath(catalogName))
	requireNoError(f, err)
	for _, seed := range [][]byte{
		certified.Manifest.Encode(), files[envelopeSize:], plan[envelopeSize:],
		(&storedFragment{ops: m.drawOps()}).appendTo(nil),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if manifest, err := DecodeManifest(data); err == nil {
			decoded, err := DecodeManifest(manifest.Encode())
			requireNoError(t, err)
			requireEqual(t, "manifest after a round trip", *decoded, *manifest)
			for _, shards := range checkpoint.NewBase(manifest).Spaces {
				found := shards[checkpoint.FindShard(shards, data)]
				requireEqual(t, "shard contains key", found.Keys.Contains(data), true)
			}
		}
		_, catalogError := s.disk.readCatalog(wire.NewReader(data))
		_, oldCatalogError := format1.ReadCatalog(wire.NewReader(data))
		_, planError := readCheckpoint(wire.NewReader(data))
		_, fragmentError := decodeFragment(data, nil)
		for _, err := range []error{
			catalogError, oldCatalogError,
			planError, fragmentError, newRequestIndex().addRecords(data, 0),
		} {
			if err != nil && !isDamage(err) {
				t.Errorf("error %v does not wrap ErrCorrupt", err)
			}
		}
	})
}
