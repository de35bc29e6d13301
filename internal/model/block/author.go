package block

// ExpiryAuthor is the Author of the transactions that delete expired keys. No token can have that name.
const ExpiryAuthor = "(expiry)"
