package apitypes

// HeaderFirstChunk makes GET /v1/archive/checkpoint send the oldest checkpoint from the requested position on, and
// start at the chunk with this number. It is a header because a node ignores an unknown one, and refuses an unknown
// parameter.
const HeaderFirstChunk = "Epilog-First-Chunk"
