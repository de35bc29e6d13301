package store

import (
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store/checkpoint"
)

type (
	// Manifest lists the chunks of a checkpoint.
	Manifest = checkpoint.Manifest
	// ChunkInfo describes one of them.
	ChunkInfo = checkpoint.ChunkInfo
)

const (
	formatVersion              = checkpoint.FormatVersion
	requestSpace, stagingSpace = checkpoint.RequestSpace, checkpoint.StagingSpace
)

// DecodeManifest reverses Manifest.Encode. The result aliases encoded.
func DecodeManifest(encoded []byte) (*Manifest, error) { return checkpoint.DecodeManifest(encoded) }

func isDamage(err error) bool { return checkpoint.IsDamage(err) }

// openBase is base.Open for the chunks in directory.
func openBase(base *checkpoint.Base, directory string, opened map[block.Hash]*checkpoint.File, state *health) error {
	return base.Open(func(hash block.Hash) string { return getChunkPath(directory, hash) }, opened, state.reportDamage)
}
