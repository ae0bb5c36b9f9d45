package codec

// planeSet holds the planes of one block. With stride n, byte i of plane p is
// byte i*n+p of the block, and only the first n planes are used.
type planeSet [maxStride][]byte

// splitPlanes distributes interleaved over the first stride planes.
func splitPlanes(planes *planeSet, interleaved []byte, stride int) {
	for planeIndex, plane := range planes[:stride] {
		for index := range plane {
			plane[index] = interleaved[index*stride+planeIndex]
		}
	}
}

// mergePlanes is the inverse of splitPlanes.
func mergePlanes(interleaved []byte, planes *planeSet, stride int) {
	for planeIndex, plane := range planes[:stride] {
		for index, value := range plane {
			interleaved[index*stride+planeIndex] = value
		}
	}
}

// fillPlane sets every byte of plane to value, doubling the filled prefix with each copy.
func fillPlane(plane []byte, value byte) {
	for filled := copy(plane, []byte{value}); filled < len(plane); filled *= 2 {
		copy(plane[filled:], plane[:filled])
	}
}
