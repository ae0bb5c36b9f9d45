package delta

// GetEncodedMap returns the map that MapDigest names.
func (c *Candidate) GetEncodedMap() []byte { return c.encodedMap }
