package trackerpb

const (
	// MaxDialRequestCount bounds the DialRequests that wait for one stream. A node repeats one that is dropped.
	MaxDialRequestCount = 256
	// MaxDialTokenSize bounds DialRequest.token, in bytes.
	MaxDialTokenSize = 64
)
